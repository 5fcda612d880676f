// A service's backend: it lists the catalog with a customer's positions, signs playback URLs and signs a customer out.
// Its client is generated from docs/openapi.yaml, so a wrong path or field does not compile.
//
//   npm ci && npm run build
//   STRIPECAST_TOKEN=$(stripecast token backend) npm start http://HEADEND:7401 http://GATEWAY:7420 8080
//
// It listens on loopback, behind a proxy that authenticates the customer and sets the header X-Account.
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { setTimeout } from "node:timers/promises";
import createClient from "openapi-fetch";
import type { paths } from "./build/headend.js";

const MAX_ATTEMPT_COUNT = 20;
const RETRY_DELAY_MS = 500;
const MAX_STREAMS = 2;

const [headendUrl, gatewayUrl, port] = process.argv.slice(2);
if (!port || !process.env.STRIPECAST_TOKEN) throw new Error("set STRIPECAST_TOKEN, and pass HEADEND GATEWAY PORT");
const headend = createClient<paths>({
  baseUrl: headendUrl,
  headers: { Authorization: `Bearer ${process.env.STRIPECAST_TOKEN}` },
});

class HttpError extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

interface Answer<Data> {
  data?: Data;
  error?: { error?: { code: string; message: string } };
  response: Response;
}

/** Returns the data of `sendRequest`, which is repeated while the cluster answers with a temporary error. */
async function callHeadend<Data>(sendRequest: () => Promise<Answer<Data>>): Promise<Data> {
  for (let attemptCount = 1; ; ++attemptCount) {
    const { data, error, response } = await sendRequest();
    if (data !== undefined) return data;
    const isTemporary = ["unavailable", "timeout"].includes(error?.error?.code ?? "");
    if (!isTemporary || attemptCount === MAX_ATTEMPT_COUNT)
      throw new HttpError(response.status, error?.error?.message ?? response.statusText);
    await setTimeout(RETRY_DELAY_MS);
  }
}

async function listCatalog(account: string, after: string): Promise<object> {
  const [page, positions] = await Promise.all([
    callHeadend(() =>
      headend.GET("/v1/titles", { params: { query: { after, limit: 100, brief: true, available: true } } }),
    ),
    callHeadend(() => headend.GET("/v1/accounts/{account}/positions", { params: { path: { account } } })),
  ]);
  const positionsByTitle = new Map(positions.streams?.map((stream) => [stream.title, stream.position_s]));
  const titles = page.titles?.map(({ name }) => ({ name, position_s: positionsByTitle.get(name) ?? 0 }));
  return { titles, next_after: page.next_after };
}

async function signUrls(account: string, title: string): Promise<object> {
  // A real service checks the customer's subscription here.
  const body = { title, account, max_streams: MAX_STREAMS, expires_in_s: 6 * 3600 };
  const link = await callHeadend(() => headend.POST("/v1/urls", { body }));
  return { page_url: `${gatewayUrl}${link.page_path}`, hls_url: `${gatewayUrl}${link.hls_path}` };
}

async function signOut(account: string): Promise<object> {
  // With a fixed time, a delayed repetition cannot revoke a later sign-in.
  const path = { account };
  const query = await callHeadend(() => headend.GET("/v1/accounts/{account}/revocation-time", { params: { path } }));
  await callHeadend(() => headend.DELETE("/v1/accounts/{account}/streams", { params: { path, query } }));
  return {};
}

async function routeRequest(request: IncomingMessage): Promise<object> {
  const account = request.headers["x-account"];
  if (typeof account !== "string" || ["", ".", ".."].includes(account)) throw new HttpError(401, "sign in first");
  const { pathname, searchParams } = new URL(request.url ?? "/", "http://localhost");
  switch (`${request.method} ${pathname}`) {
    case "GET /catalog":
      return listCatalog(account, searchParams.get("after") ?? "");
    case "POST /play":
      return signUrls(account, searchParams.get("title") ?? "");
    case "POST /sign-out":
      return signOut(account);
    default:
      throw new HttpError(404, "there is no such route");
  }
}

const server = createServer((request, response) => {
  const sendJson = (status: number, body: object) =>
    response.writeHead(status, { "Content-Type": "application/json" }).end(JSON.stringify(body));
  routeRequest(request).then(
    (body) => sendJson(200, body),
    (error: Error) => sendJson(error instanceof HttpError ? error.status : 502, { error: error.message }),
  );
});
server.listen(Number(port), "127.0.0.1", () => console.log(`127.0.0.1:${(server.address() as AddressInfo).port}`));
