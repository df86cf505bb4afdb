# A pump refused opens after its full disk had been freed

**Found by** one failure of `test_upgrade_without_any_space_refuses_writes_and_loses_nothing` on a loaded host. A delay of each refused write gives the same error at the same request.

**Cause.** On a busy host, even a small migration can take the 0.5 s that start [its backoff](deferred-migration-blocks-pump.md). Transactions then failed for twice that duration although space was free.
The free space was also measured only after the attempt, so space that was freed during it did not count, and the wait was 50 times the duration.

**Fix.** The migration is retried at once if 2 MiB more are free than before or after the failed attempt, whichever was less.

**Cost.** While another program frees space slowly, each further 2 MiB start an attempt without a pause.

**Test.** `test_slow_migration_is_retried_as_soon_as_space_is_freed`. No test frees the space during an attempt.
