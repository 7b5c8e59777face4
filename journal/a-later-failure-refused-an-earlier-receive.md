# A later bad request refused an earlier receive from any rank

**Found by** an independent check of PyTorch programs, run by a model.

**How it showed.** Rank 0 collected answers with `dist.recv(src=None)`. A quick rank failed the next request while a slow one was still in this one, and the healthy step got `MessageRefused`.

**Cause.** Such a receive takes any sender's failure for its own, or it would take another's next value in place of the missing one. It did so for failures in later commands too.

**Fix.** If all the senders got the receive's command, one that failed only in a later command has sent its part, and is left out. Its failure still counts as soon as the receive meets another command's value.

**Test.** `test_a_later_bad_request_refuses_no_earlier_receive_from_any_rank`.

**Cost.** If the missing value was to come from that later command, and no other comes, the receive is reported as stuck, and not refused.
