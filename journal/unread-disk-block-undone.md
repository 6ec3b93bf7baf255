A corrupt disk must not stop a trip, so the daemon's block on an unread disk was undone. A cut-off relay with an unread disk can still shed its protected feeder.
