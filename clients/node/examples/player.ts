export const GOLD_FIELD = "gold";

/** All keys of a player have the hash tag `playerId`, so a transaction on them is one write. */
export function getPlayerKey(playerId: string, name: string): string {
  if (!playerId || playerId.includes("}")) {
    throw new RangeError(`playerId=${playerId} is not a hash tag: it is empty or contains '}'`);
  }
  return `{${playerId}}:${name}`;
}

export function checkAmount(gold: number): void {
  if (!Number.isSafeInteger(gold) || gold < 0) throw new RangeError(`gold=${gold} must be a non-negative integer`);
}
