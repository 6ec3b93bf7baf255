# A person approved her own proposal with an access token that had no name

**Found by** an independent tester of the clients.

**Symptom.** She proposed a price with her local account, and approved it with a JWT as the bearer token (2 of 2). The provider released her name only in UserInfo.

**Cause.** A local account is compared with a person by name. A bearer JWT gets no UserInfo request, so its name was its `sub`.

**Fix.** A bearer JWT with no name claim gets 403 if its role is `approver`, or if it can propose and a local approver exists. A sign-in is unchanged.

**Options not built.** A UserInfo request for each token would make approvals depend on the provider. Refusing every nameless token would break programs that change control does not concern.

**Cost.** Such a token needs the claim. `name_claim = "sub"` suits a provider that has no names.

**Test.** `Oidc.BearerTokenWithNoNameNeitherApprovesNorProposesToALocalAccount`.
