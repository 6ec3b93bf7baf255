const PITCH_HZ = 880;
const PULSE_HZ = 1.5;
const VOLUME = 0.2;

/** Starts a pulsing tone, and returns a function that stops it. It needs no timer, which a browser would slow down in a hidden tab. */
export function startTone(context: AudioContext) {
  const tone = new OscillatorNode(context, { frequency: PITCH_HZ });
  const pulse = new OscillatorNode(context, { frequency: PULSE_HZ, type: "square" });
  const volume = new GainNode(context, { gain: VOLUME / 2 });
  pulse.connect(new GainNode(context, { gain: VOLUME / 2 })).connect(volume.gain);
  tone.connect(volume).connect(context.destination);
  for (const oscillator of [tone, pulse]) oscillator.start();
  return () => {
    for (const oscillator of [tone, pulse]) oscillator.stop();
    volume.disconnect();
  };
}
