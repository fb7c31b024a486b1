package io.shardgate.backup.backend;

import io.shardgate.backup.store.MissingBucketException;
import io.shardgate.backup.store.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.utils.Md5Utils;

/** Objects in a bucket of any S3 server. Each call ends within a timeout, and reads the keys again, so they can be rotated. */
final class S3Store implements ObjectStore {
    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);

    private final S3Location location;
    private final S3Client client;

    S3Store(S3Location location, SSLSocketFactory tlsSockets, Duration callTimeout) {
        SSLSocketFactory abortableSockets = new AbortableTlsSockets(tlsSockets);
        this.location = location;
        Path credentialsFile = location.credentialsFile();
        this.client = S3Client.builder()
                .endpointOverride(location.endpoint())
                .region(Region.of(location.region()))
                .credentialsProvider(
                        credentialsFile == null
                                ? EnvironmentVariableCredentialsProvider.create()
                                : () -> readCredentials(credentialsFile))
                // The automatic mode, which a profile or a variable could select, asks the instance metadata service.
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(options -> options.defaultProfileFile(
                                ProfileFile.aggregator().build())
                        .apiCallTimeout(callTimeout))
                .httpClient(UrlConnectionHttpClient.create(uri -> openConnection(uri, abortableSockets)))
                // Many other servers than Amazon's lack host names for buckets, and checksums in trailers.
                .forcePathStyle(true)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .build();
    }

    static ObjectStore openStore(S3Location location) throws IOException {
        try {
            return new S3Store(location, HttpsURLConnection.getDefaultSSLSocketFactory(), CALL_TIMEOUT);
        } catch (RuntimeException e) {
            throw new IOException(
                    "cannot create a client for endpoint=" + location.endpoint() + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void putObject(String name, byte[] content) throws IOException {
        RequestBody body = RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
        callServer(
                "write",
                name,
                key -> client.putObject(
                        request -> request.bucket(location.bucket()).key(key).contentMD5(Md5Utils.md5AsBase64(content)),
                        body));
    }

    @Override
    public byte @Nullable [] findObject(String name) throws IOException {
        return callServer("read", name, key -> {
                    try {
                        return Optional.of(client.getObjectAsBytes(request ->
                                        request.bucket(location.bucket()).key(key))
                                .asByteArrayUnsafe());
                    } catch (NoSuchKeyException e) {
                        return Optional.<byte[]>empty();
                    }
                })
                .orElse(null);
    }

    @Override
    public List<String> listObjects(String directory, String afterName, String beforeName) throws IOException {
        return callServer("list", directory + "/", prefix -> {
            S3Listing listing = new S3Listing(client, location.bucket(), prefix);
            return listing.listNames(afterName, beforeName);
        });
    }

    @Override
    public void deleteObject(String name) throws IOException {
        callServer(
                "delete",
                name,
                key -> client.deleteObject(
                        request -> request.bucket(location.bucket()).key(key)));
    }

    private static HttpURLConnection openConnection(URI uri, SSLSocketFactory tlsSockets) {
        try {
            HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout((int) CONNECTION_TIMEOUT.toMillis());
            connection.setReadTimeout((int) READ_TIMEOUT.toMillis());
            if (connection instanceof HttpsURLConnection tlsConnection) {
                tlsConnection.setSSLSocketFactory(tlsSockets);
            }
            return connection;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The library reports bad responses and bad credentials with many unchecked exceptions, none of which may stop the process. */
    private <T> T callServer(String action, String name, Function<String, T> call) throws IOException {
        String key = location.prefix() + name;
        try {
            return call.apply(key);
        } catch (RuntimeException e) {
            String message = "cannot " + action + " s3://" + location.bucket() + "/" + key + " at endpoint="
                    + location.endpoint() + ": " + e.getMessage();
            throw e instanceof NoSuchBucketException
                    ? new MissingBucketException(message, e)
                    : new IOException(message, e);
        }
    }

    /** The library's own provider would also follow a profile's references to programs and to other hosts. */
    private static AwsCredentials readCredentials(Path file) {
        Map<String, String> properties = ProfileFile.builder()
                .content(file)
                .type(ProfileFile.Type.CREDENTIALS)
                .build()
                .profile("default")
                .map(Profile::properties)
                .orElse(Map.of());
        String keyId = properties.get("aws_access_key_id");
        String secretKey = properties.get("aws_secret_access_key");
        String sessionToken = properties.get("aws_session_token");
        if (keyId == null || secretKey == null) {
            throw new IllegalArgumentException(
                    "file=" + file + " must have aws_access_key_id and aws_secret_access_key in its section [default]");
        } else if (Stream.of(keyId, secretKey, sessionToken)
                .anyMatch(value -> value != null && !value.matches("[ -~]*"))) {
            // The HTTP client would quote such a value in its error.
            throw new IllegalArgumentException("file=" + file + " must have each credential on one line, in ASCII");
        }
        return sessionToken == null
                ? AwsBasicCredentials.create(keyId, secretKey)
                : AwsSessionCredentials.create(keyId, secretKey, sessionToken);
    }
}
