import { useMemo } from "preact/hooks";
import type uPlot from "uplot";
import type { Grid } from "../api/types";
import { useSession } from "../session";
import type { Sample } from "../trace";
import { Chart, type ChartOptions, getColor } from "./chart";

function drawLimit(
  plot: uPlot,
  limitHz: number,
  label: string,
  dashesPx: number[],
  baseline: CanvasTextBaseline,
) {
  const { ctx: context, bbox: box } = plot;
  const y = Math.round(plot.valToPos(limitHz, "y", true)) + 0.5;
  context.save();
  context.strokeStyle = context.fillStyle = getColor("muted");
  context.lineWidth = 1;
  context.setLineDash(dashesPx);
  context.beginPath();
  context.moveTo(box.left, y);
  context.lineTo(box.left + box.width, y);
  context.stroke();
  context.textAlign = "left";
  context.textBaseline = baseline;
  context.fillText(`${label} ${limitHz} Hz`, box.left + 4, y + (baseline === "top" ? 3 : -2));
  context.restore();
}

function makeOptions(grid: Grid): ChartOptions {
  const marginHz = 0.05 * (grid.maximum_hz - grid.minimum_hz);
  return {
    unit: "Hz",
    series: [{ label: "Mean over substations", points: { show: false } }],
    getRange: (minimum, maximum) => [
      Math.min(minimum ?? Infinity, grid.minimum_hz) - marginHz,
      Math.max(maximum ?? 0, grid.maximum_hz) + marginHz,
    ],
    drawOverlay: (plot) => {
      drawLimit(plot, grid.maximum_hz, "Limit", [], "top");
      drawLimit(plot, grid.steady_maximum_hz, "Steady band", [4, 4], "bottom");
      drawLimit(plot, grid.steady_minimum_hz, "Steady band", [4, 4], "top");
      drawLimit(plot, grid.minimum_hz, "Limit", [], "bottom");
    },
  };
}

export function FrequencyChart({ samples }: { samples: Sample[] }) {
  const { grid } = useSession();
  const options = useMemo(() => makeOptions(grid), [grid]);
  return (
    <Chart
      options={options}
      data={[samples.map((sample) => sample.timeS), samples.map((sample) => sample.frequencyHz)]}
    />
  );
}

interface Envelope {
  period_s: number;
  min_hz: number[];
  max_hz: number[];
}

export function EnvelopeChart({ envelope }: { envelope: Envelope }) {
  const { grid } = useSession();
  const options = useMemo(() => {
    const series = ["Lowest", "Highest"].map((label) => ({ label, points: { show: false } }));
    return { ...makeOptions(grid), series, hasRelativeTime: true };
  }, [grid]);
  const timesS = envelope.min_hz.map((_, index) => index * envelope.period_s);
  return <Chart options={options} data={[timesS, envelope.min_hz, envelope.max_hz]} />;
}
