# The duration of `make test`

With every stage in sequence, CI took 936 s on 32 cores, 9 minutes of it in the black-box tests. The
figures below are single runs with a cold compiler cache, on 32 cores that other work kept at a load
average of 60 or more. Only the CPU times are comparable.

| Stage | CPU time before | After |
| --- | --- | --- |
| Linters, nearly all clang-tidy | 4,697 s | 4,913 s |
| Sanitizer build | 3,600 s | 2,563 s |
| Release build | Not measured | 1,406 s |
| Fuzzer build | 421 s | 446 s |

The whole run then took 771 s and 10,206 s of CPU time, without the 28 s of the sanitized black-box tests.
It has not been timed on an idle machine, or on 2 cores.

| Option | Result | Kept |
| --- | --- | --- |
| pytest-xdist with two workers a core, at most 16 | 89 s with 16 workers, and 216 s on 2 cores. The longest test takes 78 s. | Yes |
| Two make targets at a time | Not measured by itself. The run's processes peak at 15 GiB. | Yes |
| Unity batches for the host code | 29% less CPU time in the sanitizer build | Yes |
| Unity batches everywhere | File-local constants collide in the core and the tests | No |
| `nice` for compilers, to protect the real-time unit tests | The sanitizer build got 7 cores on the busy machine. Those tests passed 6 of 6 runs at a load of 70. | No |
| `-fdelayed-template-parsing` for clang-tidy | 16% and 27% faster on two files, but skips templates that a file does not instantiate | No |

Running under load failed `test_host_rejoins_after_power_loss` once. The guess was its 1 s margin for
startup, but the hosts had booted on time. The outage had lasted past a restart on the other host, and
`cluster merge` then killed the stopped nodes a second time. That is fixed, and the test now waits for
that restart.

## A fresh Debian 12

In a minimal `debootstrap` system, `.ci/run` failed at once because `make` was missing. It now installs the
build packages first, and no other package was missing. The run took 55 minutes on 5 shared cores, and
12,600 s of CPU time. One of its 1,343 tests failed: ChromeDriver 150 answered "aborted by navigation" to the Back
command of `test_controls_match_the_map_after_back`. That did not recur in 12 repetitions, and is not fixed. The
sanitized black-box tests were then run separately, and passed.
