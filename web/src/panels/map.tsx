import { useMemo, useRef } from "preact/hooks";
import type { Schemas } from "../api/types";
import { Badge } from "../components/badge";
import { type Size, useElementSize } from "../components/element_size";
import { Panel } from "../components/panel";
import { formatNumber } from "../format";
import { placeLabels, type Point } from "../map_labels";
import { useResource } from "../polling";
import { useSession } from "../session";

const MARGIN_PX = 26;
const RADIUS_PX = 8;

type FleetTotals = Schemas["FleetTotals"];

/** Fits the buses into `size`, north up, with the same scale on both axes. */
function projectBuses(buses: Schemas["Bus"][], { width, height }: Size) {
  const fitAxis = (valuesKm: number[], lengthPx: number) => {
    const [minimum, maximum] = [Math.min(...valuesKm), Math.max(...valuesKm)];
    return {
      centerKm: (minimum + maximum) / 2,
      scale: Math.max(1, lengthPx - 2 * MARGIN_PX) / Math.max(maximum - minimum, 1e-6),
    };
  };
  const xAxis = fitAxis(
    buses.map((bus) => bus.x_km),
    width,
  );
  const yAxis = fitAxis(
    buses.map((bus) => bus.y_km),
    height,
  );
  const scale = Math.min(xAxis.scale, yAxis.scale);
  return new Map<string, Point>(
    buses.map((bus) => [
      bus.name,
      {
        x: width / 2 + (bus.x_km - xAxis.centerKm) * scale,
        y: height / 2 - (bus.y_km - yAxis.centerKm) * scale,
      },
    ]),
  );
}

function hasUnarmedRelay(fleet: FleetTotals) {
  return fleet.armed_count < fleet.feeder_count;
}

function describeFleet(fleet: FleetTotals) {
  return (
    `${formatNumber(fleet.connected_mw, 1, "MW")} connected${fleet.last_known_connected_mw ? " (last known)" : ""}, ${formatNumber(fleet.shed_mw, 1, "MW")} shed. ` +
    `Of ${fleet.feeder_count} feeders: ${fleet.armed_count} armed, ${fleet.open_count} open, ${fleet.unknown_count} unknown, of which ${fleet.last_known_open_count} last known open.`
  );
}

interface BusMarkerProps {
  name: string;
  point: Point;
  labelOffset: Point;
  state?: Schemas["BusState"];
  units: string[];
}

function BusMarker({ name, point, labelOffset, state, units }: BusMarkerProps) {
  const fleet = state?.fleet;
  const supply = state?.is_dead ? "Dead." : state?.island && `Island ${state.island}.`;
  const openCount = fleet ? fleet.open_count + fleet.last_known_open_count : 0;
  const squareSizePx = 2 * RADIUS_PX + 6;
  return (
    <a href={`#table?${new URLSearchParams({ search: name })}`} aria-label={name}>
      <g transform={`translate(${point.x} ${point.y})`}>
        <title>
          {[name, supply, fleet && describeFleet(fleet), units.join(", ")]
            .filter(Boolean)
            .join("\n")}
        </title>
        {units.length > 0 && (
          <rect
            x={-squareSizePx / 2}
            y={-squareSizePx / 2}
            width={squareSizePx}
            height={squareSizePx}
          />
        )}
        <circle
          class={state?.is_dead ? "dead" : fleet && hasUnarmedRelay(fleet) ? "warning" : undefined}
          r={RADIUS_PX}
        />
        {fleet && openCount > 0 && (
          <circle
            class="open-share"
            r={RADIUS_PX / 2}
            stroke-width={RADIUS_PX}
            pathLength={fleet.feeder_count}
            stroke-dasharray={`${openCount} ${fleet.feeder_count}`}
          />
        )}
        {fleet && fleet.unknown_count > 0 && (
          <text class="unknown" y={4}>
            ?
          </text>
        )}
        <text {...labelOffset}>{name}</text>
      </g>
    </a>
  );
}

const legend = (
  <>
    <span class="muted">□ units</span>
    <span class="muted">◔ share open</span>
    <span class="muted">? unknown</span>
  </>
);

export function MapPanel() {
  const { grid } = useSession();
  const poll = useResource<Schemas["BusList"]>("/buses");
  const outOfService = new Set(
    useResource<Schemas["LineList"]>("/lines").data?.items.map((row) => row.line),
  );
  const container = useRef<HTMLDivElement>(null);
  const size = useElementSize(container);
  const { width, height } = size;
  const [points, labelOffsets] = useMemo(() => {
    const projected = projectBuses(grid.buses, { width, height });
    return [projected, placeLabels(projected, RADIUS_PX + 3)] as const;
  }, [grid, width, height]);
  const states = new Map(poll.data?.items.map((state) => [state.bus, state]));
  const getLineClass = ({ name, from_bus, to_bus }: Schemas["Line"]) => {
    if (states.get(from_bus)?.island !== states.get(to_bus)?.island) return "island-boundary";
    return outOfService.has(name) ? "out-of-service" : undefined;
  };
  return (
    <Panel
      title="Substations"
      poll={poll}
      controls={
        <>
          {poll.data?.items.some((state) => state.is_dead) && (
            <Badge severity="critical">● dead</Badge>
          )}
          {poll.data?.items.some((state) => hasUnarmedRelay(state.fleet)) && (
            <Badge severity="warning">relay not armed</Badge>
          )}
          {outOfService.size > 0 && <Badge severity="advisory">- - out of service</Badge>} {legend}
        </>
      }
    >
      <div class="figure" ref={container}>
        <svg class="map" {...size}>
          {grid.lines.map((line) => {
            const [from, to] = [points.get(line.from_bus), points.get(line.to_bus)];
            return (
              <line
                key={line.name}
                class={getLineClass(line)}
                x1={from?.x}
                y1={from?.y}
                x2={to?.x}
                y2={to?.y}
              />
            );
          })}
          {[...points].map(([name, point]) => (
            <BusMarker
              key={name}
              name={name}
              point={point}
              labelOffset={labelOffsets.get(name)!}
              state={states.get(name)}
              units={grid.units.filter((unit) => unit.bus === name).map((unit) => unit.name)}
            />
          ))}
        </svg>
      </div>
    </Panel>
  );
}
