# A close at a standby is dropped when the controller returns first

**Found by** an independent test on real processes. **Open,** and without a test in the repository.

A valve was open, its pump was killed, and the controller failed over. The standby accepted a close while the controller was paused. The standby was then paused for 37 s,
during which the pump and the controller returned. The valve stayed open, which its own pump showed. The standby raised no alarm, and refused `valve status` because the
controller belongs to another pump. The command's state, `unknown`, became visible only at the next failover.

**Cause.** The controller ends its session with the standby when its owner has caught up, and a standby lists a controller only until then.

**Fixes left to try.** The controller keeps that session until the standby has confirmed that it holds no close, or opens one again at the standby's solicitation. At least, the standby should
answer `valve status` for a controller for which it holds commands, and raise an alarm for a close that ends unconfirmed.
