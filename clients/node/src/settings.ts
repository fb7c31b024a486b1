import type { ConnectionOptions } from "node:tls";

export interface ClientSettings {
  /** Each is `host:port`, or `[address]:port` for IPv6. */
  routers: readonly string[];
  user?: string;
  password?: string;
  /** Enables TLS with host name verification: `{}` for the default trust store, or `{ ca }`. */
  tls?: ConnectionOptions;
  /** Limit of a call with its retries, and of connectToCluster. Default: 10,000. */
  callTimeoutMillis?: number;
  /** Silence, or uninterrupted refusals, after which a router is left. Default: 2,000. */
  routerTimeoutMillis?: number;
  /** Routers in use at a time. Default: 3. */
  connectionCount?: number;
  /** Further calls fail with OVERLOADED. Default: 65,536. */
  maxInFlightCount?: number;
}

const DEFAULT_LIMITS = {
  callTimeoutMillis: 10_000,
  routerTimeoutMillis: 2_000,
  connectionCount: 3,
  maxInFlightCount: 65_536,
};

export type ResolvedSettings = ClientSettings & typeof DEFAULT_LIMITS;

export function resolveSettings(settings: ClientSettings): ResolvedSettings {
  const { routers, user, password, tls, ...limits } = settings;
  if (!Array.isArray(routers) || routers.length === 0)
    throw new TypeError("routers must be a non-empty array of host:port");
  routers.forEach(parseAddress);
  if (user !== undefined && password === undefined) throw new TypeError(`user=${user} needs a password`);
  const resolved = { routers: [...new Set<string>(routers)], user, password, tls, ...DEFAULT_LIMITS };
  for (const [name, value] of Object.entries(limits)) {
    if (!Object.hasOwn(DEFAULT_LIMITS, name)) throw new TypeError(`unknown setting ${name}`);
    if (value === undefined) continue;
    if (!Number.isSafeInteger(value) || value < 1) throw new RangeError(`${name}=${value} must be a positive integer`);
    Object.assign(resolved, { [name]: value });
  }
  return resolved;
}

export function parseAddress(router: string): { host: string; port: number } {
  const match = /^(?:\[(.+)\]|([^:/]+)):(\d+)$/.exec(router);
  const host = match?.[1] ?? match?.[2];
  const port = Number(match?.[3]);
  if (!host || port < 1 || port > 65_535) throw new TypeError(`router=${router} is not host:port`);
  return { host, port };
}
