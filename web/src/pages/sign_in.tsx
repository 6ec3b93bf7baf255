import { useCallback, useEffect, useState } from "preact/hooks";
import { RequestError } from "../api/client";
import { readSubmission, TextField } from "../components/form";
import { formatError } from "../format";
import { loadToken, openSession, type Session } from "../session";

const RETRY_DELAY_MS = 1_000;

export function SignInPage({ onSignIn }: { onSignIn: (session: Session) => void }) {
  const [storedToken] = useState(loadToken);
  const [state, setState] = useState<{
    isPending?: boolean;
    error?: string;
    shouldRetry?: boolean;
  }>({});
  const signIn = useCallback(
    (token = "") => {
      setState({ isPending: true });
      openSession(token).then(onSignIn, (error) => {
        const isUnauthorized = error instanceof RequestError && error.status === 401;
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
  // A page that is reloaded while every coordinator is down resumes when one returns.
  useEffect(() => {
    if (!state.shouldRetry) return;
    const timer = setTimeout(() => signIn(storedToken), RETRY_DELAY_MS);
    return () => clearTimeout(timer);
  }, [state, storedToken, signIn]);

  return (
    <form class="sign-in" onSubmit={(event) => signIn(readSubmission(event).token)}>
      <h1>Zomara</h1>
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
