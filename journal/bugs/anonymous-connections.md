# Connections without a token displaced consoles

**Found.** A model's review of the project's own records.

**Cause.** Beyond 256 connections the idlest was closed, whoever owned it.

**Fix.** Once over a quarter of the connections have sent no valid token, only those are closed.

**Rejected.** Always closing those first: at the limit, each new client would close the previous one during its
handshake.

**Tests.** `Http.ConnectionsWithoutATokenEvictEachOtherFirst`.
