# Late answers, shifted times and lost evidence around `lockout`

An independent test found the first three, and read the other two in the code. None of the fixes costs anything.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a question every 5 s after a pump had failed, the first took 61 s instead of 7. | Each question restarted the open challenge. | A challenge keeps its first time, and an open one is not repeated. | `OverlappingQuestionsDoNotExtendTheChallenge` |
| After a restart, the times in a dead pump's summary were later by its whole age. | An unknown age was taken as 0. | Such times are null. | `TimesOfARelayedSummaryAreUnknown` |
| Without `sites.json`, `fieldmesh lockout` exited with 2 and never said "Unconfirmed". | The list was required before the question. | It warns, and continues without one unless `--sites` was given. | `test_command_without_a_site_list_answers_unconfirmed` |
| After one failed write of `contacts.json`, the answer did not outlast a restart. | The snapshot counted as saved before the write. | The write stays due, and is retried every 2 s. | `test_failed_write_of_the_contacts_is_retried` |
| A pump with an empty disk raised no `pump_unreachable` for a dead one. | The alarm covered only pumps that it had heard of. | It covers every listed pump after 3 minutes. | `EmptyPumpReportsAListedPumpThatItNeverHearsAsUnreachable` |
