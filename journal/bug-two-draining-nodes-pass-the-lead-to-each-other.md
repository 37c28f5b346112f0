# Two draining nodes pass the lead to each other

Found by an independent tester (a model) of the clients. **Open.**

- **How it showed.** Two of five hosts got SIGTERM together. In 5 of 8 rounds one group had 33 to 79 elections in 4.3 s. In 4 of those, 7 writes each got "outcome unknown" or lost their connection, as a host stopped while it led.
- **Cause.** A draining leader names the lowest fit follower as its heir, and does not know which followers drain. If the heir does, it names the node that the lead came from.
- **A likely fix.** Name the next fit node, going round the group.
- **Test.** The scene `drain-two` of `TestScenes` has 18 elections in a second, and is expected to fail.
