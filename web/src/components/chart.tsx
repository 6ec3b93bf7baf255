import { useLayoutEffect, useRef } from "preact/hooks";
import uPlot from "uplot";
import { formatNumber, formatTime, formatTimeOfDay } from "../format";
import { HOUR_S } from "../time";
import { useElementSize } from "./element_size";
import { TIME_ZONE, ZONE_LABEL } from "../time_zone";

const LEGEND_HEIGHT_PX = 26;

export function getColor(name: string) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

export interface ChartOptions {
  unit: string;
  series: uPlot.Series[];
  /** Maps the range of the data, which is null without samples, to that of the axis. */
  getRange: (minimum: number | null, maximum: number | null) => [number, number];
  drawOverlay?: (plot: uPlot) => void;
  /** The times are seconds after an event, and not dates. */
  hasRelativeTime?: boolean;
}

/** Labels midnight with its date. */
function formatTick(timeS: number) {
  return timeS % (24 * HOUR_S) === 0 ? formatTime(timeS).slice(0, 10) : formatTimeOfDay(timeS);
}

function createPlot(options: ChartOptions, parent: HTMLElement) {
  const { unit, series, getRange, drawOverlay, hasRelativeTime } = options;
  const formatSeconds = (timeS: number) => formatNumber(timeS, 2, "s");
  const axis = {
    stroke: getColor("muted"),
    grid: { stroke: getColor("background"), width: 1 },
    ticks: { show: false },
  };
  return new uPlot(
    {
      width: 0,
      height: 0,
      cursor: { y: false, drag: { x: false } },
      scales: {
        x: { time: !hasRelativeTime },
        y: { range: (_, minimum, maximum) => getRange(minimum, maximum) },
      },
      tzDate: (timeS) => uPlot.tzDate(new Date(timeS * 1000), TIME_ZONE),
      axes: [
        {
          ...axis,
          size: 26,
          space: 90,
          values: (_, times) => times.map(hasRelativeTime ? formatSeconds : formatTick),
        },
        axis,
      ],
      series: [
        hasRelativeTime
          ? { label: "Time", value: (_, timeS) => formatSeconds(timeS) }
          : { label: ZONE_LABEL, value: (_, timeS) => formatTime(timeS, "ms") },
        ...series.map((entry): uPlot.Series => ({
          stroke: getColor("text"),
          width: 1.5,
          pxAlign: false,
          value: (_, value) => formatNumber(value, 3, unit),
          ...entry,
        })),
      ],
      hooks: { draw: drawOverlay ? [drawOverlay] : [] },
    },
    undefined,
    parent,
  );
}

/** A time series that fills its parent. A new `options` object recreates the plot. */
export function Chart({ options, data }: { options: ChartOptions; data: uPlot.AlignedData }) {
  const container = useRef<HTMLDivElement>(null);
  const plot = useRef<uPlot>();
  const { width, height } = useElementSize(container);
  useLayoutEffect(() => {
    plot.current = createPlot(options, container.current!);
    return () => plot.current?.destroy();
  }, [options]);
  useLayoutEffect(
    () => plot.current?.setSize({ width, height: Math.max(0, height - LEGEND_HEIGHT_PX) }),
    [options, width, height],
  );
  useLayoutEffect(() => plot.current?.setData(data), [options, data]);
  return <div class="figure" ref={container} />;
}
