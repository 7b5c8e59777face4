# A nameserver that was down stopped all recovery

**Found by** an independent check of the operator's tools, run by a model.

**How it showed.** Hosts were listed by name, and the nameserver's port was closed. After one host died, nothing served until DNS was back, though two hosts were healthy. A silent nameserver was survived.

**Cause.** A name's last answer stood in only for a lookup that was slow, and this one failed at once.

**Fix.** It also stands in for a temporary failure. An answer that the name does not exist still removes it.

**Cost.** If a host changes its address during such an outage, the error is that of the old address, and does not name DNS.

**Test.** `test_a_session_starts_on_a_named_host_while_its_nameserver_is_down`.
