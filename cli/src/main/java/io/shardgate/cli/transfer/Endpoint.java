package io.shardgate.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.cli.text.CliException;
import io.shardgate.client.ClientSettings;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A RESP server, or the interchangeable routers of a cluster.
 *
 * @param role names it in messages
 * @param timeout limits the wait for a reply, and the retries of a batch
 * @param identity is shared by all of its connections
 */
public record Endpoint(String role, ClientSettings settings, int database, Duration timeout, ServerIdentity identity) {
    private static final int DEFAULT_PORT = 6379;
    private static final String URL_SYNTAX = "redis[s]://[[USER]:PASSWORD@]HOST[:PORT][/DATABASE]";

    public Endpoint(String role, ClientSettings settings, int database, Duration timeout) {
        this(role, settings, database, timeout, new ServerIdentity());
    }

    /** Returns the server at {@code address}, with this one's credentials and TLS. */
    Endpoint createReplicaEndpoint(String address) {
        return new Endpoint(
                "replica",
                new ClientSettings(List.of(address))
                        .setUser(settings.getUser())
                        .setPassword(settings.getPassword())
                        .setSslContext(settings.getSslContext()),
                0,
                timeout);
    }

    public static boolean isUrl(String text) {
        return text.matches("(?s)(redis|valkey)s?://.*");
    }

    /** No message contains {@code text}, which may have a password. */
    public static Endpoint parseUrl(
            String text, @Nullable String defaultPassword, @Nullable SSLContext sslContext, Duration timeout) {
        try {
            URI url = new URI(text);
            String authority = Objects.requireNonNullElse(url.getRawAuthority(), "");
            String address = authority.substring(authority.lastIndexOf('@') + 1);
            if (address.isEmpty()
                    || !url.getRawPath().matches("/?[0-9]{0,9}")
                    || url.getRawQuery() != null
                    || url.getRawFragment() != null) {
                throw new CliException("the source URL must have the form " + URL_SYNTAX);
            }
            ClientSettings settings = new ClientSettings(
                            List.of(address.matches(".*:[^]]*") ? address : address + ":" + DEFAULT_PORT))
                    .setPassword(defaultPassword);
            if (authority.contains("@")) {
                String[] credentials =
                        authority.substring(0, authority.lastIndexOf('@')).split(":", 2);
                settings.setUser(credentials[0].isEmpty() ? null : decodeText(credentials[0]))
                        .setPassword(credentials.length == 2 ? decodeText(credentials[1]) : defaultPassword);
            }
            if (url.getScheme().endsWith("ss") || url.getScheme().endsWith("ys")) {
                settings.setSslContext(sslContext == null ? SSLContext.getDefault() : sslContext);
            } else if (sslContext != null) {
                throw new CliException("--source-tls-ca needs a rediss:// URL");
            }
            return new Endpoint(
                    "source", settings, Integer.parseInt("0" + url.getRawPath().replace("/", "")), timeout);
        } catch (URISyntaxException e) {
            throw new CliException(
                    "the source URL must have the form " + URL_SYNTAX + ", with percent-encoding: " + e.getReason());
        } catch (NoSuchAlgorithmException e) {
            throw new CliException("this JVM has no TLS: " + e.getMessage(), e);
        }
    }

    private static String decodeText(String text) {
        return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    }
}
