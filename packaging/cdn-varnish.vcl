# Varnish as a CDN's edge in front of two gateways; see docs/cdn.md. Replace the values between @ signs.
vcl 4.1;

import directors;
import std;

probe health {
  .url = "/healthz";
  .interval = 1s;
  .timeout = 2s;
  .window = 2;
  .threshold = 1;
  .initial = 1;
}

backend gateway_0 { .host = "@gateway_0@"; .probe = health; }
backend gateway_1 { .host = "@gateway_1@"; .probe = health; }

sub vcl_init {
  new gateways = directors.shard();
  gateways.add_backend(gateway_0);
  gateways.add_backend(gateway_1);
  gateways.reconfigure();
}

# A request for media first looks up its authorization, and restarts as itself if that is a 204.
sub vcl_recv {
  if (req.restarts > 0) {
    set req.url = req.http.Stripecast-Media;
    unset req.http.Stripecast-Media;
    return (hash);
  }
  unset req.http.Stripecast-Media;
  unset req.http.Stripecast-CDN-Secret;
  set sess.send_timeout = 12h;  # A paused player stops reading inside a segment.
  if (req.url !~ "^/cdn") {
    if (!std.cache_req_body(8KB)) {  # For a retry at another gateway.
      return (synth(413));
    }
    return (pass);
  }

  set req.url = regsub(req.url, "[?].*", "");
  if (req.url !~ "^/cdn/[A-Za-z0-9._-]+/[0-9a-f]{32}/(playlist[.]m3u8|init[.]mp4|t[0-9]+[.]m4s)$") {
    return (synth(404));
  }
  if (req.method != "GET" && req.method != "HEAD" && req.method != "OPTIONS") {
    return (synth(405));
  }
  set req.http.Stripecast-CDN-Secret = "@cdn_secret@";
  if (req.method == "OPTIONS" || req.url ~ "[.]m3u8$") {
    return (pass);
  }
  set req.http.Stripecast-Media = req.url;
  set req.url = regsub(req.url, "^/cdn/([^/]+/[^/]+)/.*", "/cdn-authorizations/\1");
  return (hash);
}

# The key of a media file omits the token.
sub vcl_hash {
  hash_data(regsub(req.url, "^/cdn/[^/]+/", "/cdn/"));
  return (lookup);
}

sub vcl_backend_fetch {
  # A healthy gateway may delay a response for 25 s, but then has its whole body.
  set bereq.connect_timeout = 1s;
  set bereq.first_byte_timeout = 30s;
  set bereq.between_bytes_timeout = 3s;
  # All requests of a link and of its playbacks have these ten characters of the token, and reach the same gateway.
  set bereq.backend = gateways.backend(by=KEY, alt=bereq.retries, healthy=CHOSEN,
                                       key=gateways.key(regsub(bereq.url, "^/[a-z-]+/[0-9]+[.]..(.{10}).*", "\1")));
}

sub vcl_backend_error {
  if (bereq.retries == 0) {
    return (retry);
  }
}

sub vcl_backend_response {
  # An expired authorization must never be served.
  set beresp.grace = 0s;
  set beresp.keep = 0s;
  if (beresp.http.Cache-Control !~ "max-age=[1-9]") {
    # Those who wait for this file send their own requests, since the error may be this viewer's alone.
    set beresp.uncacheable = true;
    set beresp.ttl = 1s;
  } else {
    unset beresp.http.Vary;
    # A fill that fails is repeated at another gateway. If it were streamed, all of its viewers would get half a file.
    set beresp.do_stream = false;
  }
  return (deliver);
}

sub vcl_deliver {
  if (req.http.Stripecast-Media && resp.status == 204) {
    return (restart);
  }
  if (req.http.Origin) {
    set resp.http.Access-Control-Allow-Origin = req.http.Origin;
    set resp.http.Access-Control-Allow-Credentials = "true";
  } else {
    set resp.http.Access-Control-Allow-Origin = "*";
  }
  if (resp.http.Cache-Control ~ "immutable") {
    set resp.http.Vary = "origin";
    set resp.http.X-Cache = "MISS";
    if (obj.hits > 0) {
      set resp.http.X-Cache = "HIT";
    }
  }
}
