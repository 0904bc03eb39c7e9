package dev.tidemark.server.node;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import dev.tidemark.server.ServerCore;
import dev.tidemark.server.access.AccessLevel;
import dev.tidemark.server.backup.BackupService;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.Addresses;
import dev.tidemark.transport.socket.PortAccess;
import dev.tidemark.transport.tls.CertificateRoles;
import dev.tidemark.transport.tls.Revocations;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.net.BindException;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves {@code /metrics}, {@code /health/live} and {@code /health/ready} over HTTP, to those who
 * may use the client port. Each request runs on a virtual thread.
 */
final class MonitoringServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MonitoringServer.class);
  private static final String PLAIN_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  static {
    // By default the JDK's server bounds neither; it reads both properties once.
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "10");
    System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "256");
  }

  private record Response(int statusCode, String body) {}

  private final PortAccess access;
  private final HttpServer server;
  private final ServerMetrics metrics;
  private final Supplier<ServerCore> core;

  MonitoringServer(
      String address,
      PortAccess access,
      Supplier<ServerStatus> status,
      Supplier<ServerCore> core,
      BackupService backups)
      throws IOException {
    this.core = core;
    this.access = access;
    TlsCredentials credentials = access.credentials();
    server = credentials == null ? HttpServer.create() : createHttpsServer(credentials);
    try {
      server.bind(Addresses.resolve(address), 0);
    } catch (BindException failure) {
      throw new IOException("Cannot listen on " + address + ": " + failure.getMessage(), failure);
    }
    metrics = new ServerMetrics(status, core, backups, credentials);
    server.createContext("/", this::handleRequest);
    // The JDK's server rethrows an Error, such as the stack overflow from a deeply nested
    // certificate, and closes that connection at maxReqTime. The default handler stops the server.
    ThreadFactory threads =
        Thread.ofVirtual()
            .uncaughtExceptionHandler(
                (_, failure) ->
                    LOGGER.warn("A request on {} failed: {}", address, failure.toString()))
            .factory();
    server.setExecutor(request -> threads.newThread(request).start());
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
    metrics.close();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String refusal = findRefusal(exchange);
      Response response =
          refusal != null
              ? new Response(403, refusal + "\n")
              : switch (exchange.getRequestURI().getPath()) {
                case "/metrics" -> new Response(200, metrics.scrapeText());
                case "/health/live" -> new Response(200, "live\n");
                case "/health/ready" ->
                    core.get().isServing()
                        ? new Response(200, "ready\n")
                        : new Response(503, "not serving\n");
                default -> new Response(404, "Expected /metrics, /health/live or /health/ready\n");
              };
      byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Content-Type", PLAIN_TEXT);
      boolean headersOnly = exchange.getRequestMethod().equals("HEAD");
      exchange.sendResponseHeaders(response.statusCode(), headersOnly ? -1 : body.length);
      if (!headersOnly) {
        exchange.getResponseBody().write(body);
      }
    }
  }

  /** Checks each request, because a connection can outlast its certificate. */
  private @Nullable String findRefusal(HttpExchange exchange) throws IOException {
    TlsCredentials credentials = access.credentials();
    if (credentials == null) {
      return access.findUserRefusal(exchange.getLocalAddress(), exchange.getRemoteAddress());
    }
    try {
      SSLSession session = ((HttpsExchange) exchange).getSSLSession();
      credentials.checkClient(session, Role.READ);
      // A failed liveness probe would restart a server that waits for its policy.
      boolean isProbe = exchange.getRequestURI().getPath().startsWith("/health/");
      return (isProbe ? AccessLevel.HANDSHAKE : AccessLevel.STATUS)
          .findRefusal(
              core.get().getAccessPolicies(),
              CertificateRoles.getRemoteRole(session),
              CertificateRoles.getRemoteName(session),
              Revocations.getRemoteKeyId(session));
    } catch (CertificateException refused) {
      exchange.getResponseHeaders().set("Connection", "close");
      return "The certificate is no longer valid: " + refused.getMessage();
    }
  }

  private static HttpsServer createHttpsServer(TlsCredentials credentials) throws IOException {
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(
        new HttpsConfigurator(credentials.createJdkContext()) {
          @Override
          public void configure(HttpsParameters connection) {
            SSLParameters parameters = getSSLContext().getDefaultSSLParameters();
            parameters.setProtocols(new String[] {TlsCredentials.PROTOCOL});
            parameters.setNeedClientAuth(true);
            connection.setSSLParameters(parameters);
          }
        });
    return server;
  }
}
