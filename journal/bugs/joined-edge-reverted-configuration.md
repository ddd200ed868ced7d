# A joined edge reverted to the configuration of a gateway that had missed a reload

**Found by** a model-run tester.

**How it showed.** After a restart of the other gateway, the subscriber of an added feed stayed at `unknown_feed`.

**Cause.** The edge changed to any other gateway when its source was silent, and never returned.

**Fix.** Gateways report their configuration's [version](../configuration-order.md), and the edge skips earlier ones.

**Test.** `AnEdgeDoesNotRevertToTheConfigurationOfAGatewayThatMissedAReload`.

**Cost.** One appended field. A gateway of 0.3.0 sends none, and is followed as before.
