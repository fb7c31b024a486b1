package io.shardgate.cli.admin;

import io.shardgate.client.ClientSettings;
import io.shardgate.transport.security.Secret;
import io.shardgate.transport.security.SecuritySettings;
import io.shardgate.transport.security.TlsContext;
import io.shardgate.transport.security.TlsSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a command that connects to routers as a client. */
class RouterSelection {
    @Option(
            names = "--router",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The routers of a deployed cluster.")
    private @Nullable List<String> routerAddresses;

    @Option(names = "--client-user", paramLabel = "NAME", description = "The user of the password.")
    private @Nullable String userName;

    @Option(
            names = "--client-password-file",
            paramLabel = "FILE",
            description = "The routers' password. Default: variable " + SecuritySettings.CLIENT_PASSWORD_VARIABLE + ".")
    private @Nullable Path passwordFile;

    @Option(
            names = "--client-tls-ca",
            paramLabel = "FILE",
            description = "Use TLS to the routers, and trust these PEM certificates.")
    private @Nullable Path caFile;

    ClientSettings createSettings(AdminOptions admin) throws IOException {
        Secret password = Secret.loadSecret(passwordFile, System.getenv(), SecuritySettings.CLIENT_PASSWORD_VARIABLE);
        return new ClientSettings(routerAddresses == null ? admin.listLocalRouters() : routerAddresses)
                .setUser(userName)
                .setPassword(password == null ? null : password.getText())
                .setSslContext(
                        caFile == null
                                ? null
                                : new TlsContext(new TlsSettings(null, null, caFile)).getJdkClientContext());
    }
}
