# A multicast input took its group from other interfaces

## Found by

The independent connector test (model-run).

## Symptom

Two publishers had the same group and port with different `localaddr`. One feed aired and archived the other's encoder. A
link-local IPv6 group was refused, and inputs and outputs stopped for good when their interface was created again.

## Cause

Linux gives a socket the groups that any socket has joined, on any interface. The interface's index was read once.

## Fix

Every UDP input turns `IP_MULTICAST_ALL` off. A multicast input binds to its interface, which IPv6 needs because it matches
memberships without their interface. A silent input and a failing output look the index up again every 250 ms.

## Test

`MulticastInput.*` and `Multicast.InputAndOutputFollowAnInterfaceThatIsCreatedAgain`.

## Cost

A wildcard input no longer receives a group that another program has joined; its URL must name the group.
