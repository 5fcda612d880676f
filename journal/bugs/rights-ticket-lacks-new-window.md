# A ticket from just after a change of the window had the earlier end

**Found by** the independent check of 0.4.0, and repeated by a test of recorded histories, by a model.

**How it showed.** One head-end acknowledged a window, and another signed a ticket without its end. With the head-ends down, nodes served it after the window. After the removal of a window, tickets still expired.
The recorder's rule had been relaxed by 6 s, which hid it.

**Cause.** The signing head-end used its own catalog, which follows etcd within 200 ms, while the command waits only for the owners of the title's groups.

**Fix.** An operation's result has the owner's window end and command number, and the signer takes the later of that and its own. A signer that lacks the granted tracks refreshes its catalog, where it answered 503.
The recorder again allows no media after a window's end.

**Test.** `RightsTest.ATicketHasTheWindowThatItsGroupsOwnerHasRead`.
