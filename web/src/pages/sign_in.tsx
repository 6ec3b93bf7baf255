import { useCallback, useEffect, useState } from "preact/hooks";
import { RequestError } from "../api/client";
import type { Schemas } from "../api/types";
import { readSubmission, TextField } from "../components/form";
import { formatError } from "../format";
import {
  finishSignIn,
  hasProviderResponse,
  readProviderName,
  startSignIn,
} from "../provider_sign_in";
import { loadToken, openSession, type Session } from "../session";

const RETRY_DELAY_MS = 1_000;

/** Returns the identity provider's name, if there is one. It asks until a coordinator answers. */
function useProviderName() {
  const [name, setName] = useState<string>();
  const [attemptCount, setAttemptCount] = useState(0);
  useEffect(() => {
    let timer: number | undefined;
    readProviderName().then(setName, (error) => {
      if (!(error instanceof RequestError))
        timer = window.setTimeout(() => setAttemptCount(attemptCount + 1), RETRY_DELAY_MS);
    });
    return () => clearTimeout(timer);
  }, [attemptCount]);
  return name;
}

interface SignInProps {
  signOutCause?: string;
  onSignIn: (session: Session) => void;
}

export function SignInPage({ signOutCause, onSignIn }: SignInProps) {
  const [storedToken] = useState(() => (hasProviderResponse() ? "" : loadToken()));
  const providerName = useProviderName();
  const [isProviderPending, setProviderPending] = useState(false);
  const [sessionList, setSessionList] = useState<Schemas["SessionList"]>();
  const [state, setState] = useState<{
    isPending?: boolean;
    error?: string;
    shouldRetry?: boolean;
  }>({ error: signOutCause });
  const signIn = useCallback(
    (token = "", expiryS?: number) => {
      setState({ isPending: true });
      openSession(token, expiryS).then(onSignIn, (error) => {
        // The message for a session or a JWT names the cause.
        const isUnauthorized =
          error instanceof RequestError && error.status === 401 && !token.includes(".");
        setState({
          error: isUnauthorized ? "The token is not valid." : formatError(error),
          shouldRetry: token === storedToken && !(error instanceof RequestError),
        });
      });
    },
    [onSignIn, storedToken],
  );
  useEffect(() => {
    if (storedToken) signIn(storedToken);
  }, [storedToken, signIn]);
  // A local account can sign in while the provider is slow.
  const awaitProvider = useCallback((step: Promise<void>) => {
    setProviderPending(true);
    void step
      .catch((error) => setState({ error: formatError(error) }))
      .finally(() => setProviderPending(false));
  }, []);
  useEffect(() => {
    if (!hasProviderResponse()) return;
    awaitProvider(
      finishSignIn().then((list) => {
        setSessionList(list);
        if (list.sessions.length === 1) signIn(list.sessions[0]!.token, list.expiry_s);
      }),
    );
  }, [awaitProvider, signIn]);
  // A page that is reloaded while every coordinator is down resumes when one returns.
  useEffect(() => {
    if (!state.shouldRetry) return;
    const timer = setTimeout(() => signIn(storedToken), RETRY_DELAY_MS);
    return () => clearTimeout(timer);
  }, [state, storedToken, signIn]);

  return (
    <form class="sign-in" onSubmit={(event) => signIn(readSubmission(event).token)}>
      <h1>Zomara</h1>
      {sessionList?.sessions.map(({ role, token }) => (
        <button
          key={role}
          type="button"
          class="primary"
          disabled={state.isPending}
          onClick={() => signIn(token, sessionList.expiry_s)}
        >
          Continue as {sessionList.account} ({role})
        </button>
      ))}
      {providerName && (
        <button
          type="button"
          disabled={isProviderPending}
          onClick={() => awaitProvider(startSignIn())}
        >
          Sign in with {providerName}
        </button>
      )}
      <TextField
        label="Your account's token"
        name="token"
        type="password"
        defaultValue={storedToken}
        pattern="[ -~]+"
        required
        autofocus
      />
      {state.error && (
        <p class="badge warning" role="alert">
          {state.error}
        </p>
      )}
      <button class="primary" disabled={state.isPending}>
        Sign in
      </button>
    </form>
  );
}
