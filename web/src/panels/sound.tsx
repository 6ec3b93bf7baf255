import { useEffect, useState } from "preact/hooks";
import { startTone } from "../alarm_tone";
import { useClock } from "../polling";
import { useSession, useStatus } from "../session";

/** Longer than a failover, and than the delay of timers in a hidden tab. */
const MAX_SILENT_VIEW_AGE_MS = 10_000;
const MUTE_KEY = "is_muted";

/** A browser blocks sound until the first click or key press after a reload. */
function useAudioContext() {
  const [context] = useState(() => new AudioContext());
  useEffect(() => {
    const resumeContext = () => void context.resume();
    const events = ["click", "keydown"];
    for (const name of events) addEventListener(name, resumeContext);
    return () => {
      for (const name of events) removeEventListener(name, resumeContext);
      void context.close();
    };
  }, [context]);
  return context;
}

/** Sounds while a critical alarm or warning is unacknowledged, or the view is long out of date. */
export function SoundButton() {
  const { initialStatus } = useSession();
  const { status, viewMs = initialStatus.sentMs } = useStatus();
  useClock(500);
  const context = useAudioContext();
  const [isMuted, setIsMuted] = useState(sessionStorage.getItem(MUTE_KEY) === "true");
  const [silenced, setSilenced] = useState({ alarmS: 0, viewMs: NaN });
  const isStale = performance.now() - viewMs > MAX_SILENT_VIEW_AGE_MS;
  const alarmS = status.audible_alarm_s ?? 0;
  const isSounding =
    !isMuted && (alarmS > silenced.alarmS || (isStale && viewMs !== silenced.viewMs));
  useEffect(() => (isSounding ? startTone(context) : undefined), [isSounding, context]);

  function toggleMute() {
    sessionStorage.setItem(MUTE_KEY, String(!isMuted));
    setIsMuted(!isMuted);
  }
  if (!isMuted && context.state !== "running") return <button class="warning">Enable sound</button>;
  if (isSounding) {
    const silenceTone = () => setSilenced({ alarmS: Math.max(alarmS, silenced.alarmS), viewMs });
    return (
      <button class="critical" title="Until the next alarm" onClick={silenceTone}>
        Silence
      </button>
    );
  }
  return (
    <button class={isMuted ? "warning" : undefined} onClick={toggleMute}>
      {isMuted ? "Sound off" : "Sound on"}
    </button>
  );
}
