export interface Point {
  x: number;
  y: number;
}

interface Box extends Point {
  halfWidth: number;
  halfHeight: number;
}

// Of the map's font.
const CHARACTER_WIDTH_PX = 7;
const HALF_HEIGHT_PX = 5;

/** In order of preference: below, above, beside, and then the corners. */
const DIRECTIONS = [
  [0, 1],
  [0, -1],
  [1, 0],
  [-1, 0],
  [1, 1],
  [-1, 1],
  [1, -1],
  [-1, -1],
] as const;

function getOverlapArea(first: Box, second: Box) {
  return (
    Math.max(0, first.halfWidth + second.halfWidth - Math.abs(first.x - second.x)) *
    Math.max(0, first.halfHeight + second.halfHeight - Math.abs(first.y - second.y))
  );
}

/** Returns the offset of each label's baseline from its marker, where it covers the least. */
export function placeLabels(points: Map<string, Point>, markerRadiusPx: number) {
  const boxes: Box[] = [...points.values()].map((point) => ({
    ...point,
    halfWidth: markerRadiusPx,
    halfHeight: markerRadiusPx,
  }));
  const offsets = new Map<string, Point>();
  for (const [name, point] of points) {
    const halfWidth = (name.length * CHARACTER_WIDTH_PX) / 2;
    const candidates = DIRECTIONS.map(([x, y]) => {
      const box = {
        x: point.x + x * (markerRadiusPx + halfWidth),
        y: point.y + y * (markerRadiusPx + HALF_HEIGHT_PX),
        halfWidth,
        halfHeight: HALF_HEIGHT_PX,
      };
      return {
        box,
        area: Math.round(boxes.reduce((sum, other) => sum + getOverlapArea(box, other), 0)),
      };
    });
    const { box } = candidates.reduce((best, other) => (other.area < best.area ? other : best));
    boxes.push(box);
    offsets.set(name, { x: box.x - point.x, y: box.y - point.y + HALF_HEIGHT_PX - 1 });
  }
  return offsets;
}
