# Bug: the write limit of a shard could exceed its nodes' free memory

An independent tester of the operator's tools (a model) found the first case: a node with 300 MiB of a machine of 1,500 MiB was paused during a load,
and then discarded the only copy. A reviewer (a model) gave the leads for the others, which only unit tests have shown.

| Cause | Fix |
|---|---|
| A report scales the used memory up to the whole machine, so the free part was scaled up too | The new field `memory_other_bytes` undoes that. Older nodes send none and ignore it. |
| The history of written bytes covered a minute, so a copy that lagged further kept gaining room | Older samples are thinned out, and the first one stays |
| A new layout had no limit until its copies reported to this log node | It inherits the previous layout's alarm and lowest limit |

**Cost.** A lower limit in those cases.

**Tests.** `the_memory_of_other_processes_does_not_count_as_free`, `the_limit_of_a_copy_does_not_rise_while_its_watermark_stands_still` and
`a_new_layout_inherits_the_lowest_limit_and_the_alarm` fail without the fix.
