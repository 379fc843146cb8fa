/* Resolves every name to 127.0.0.1, after $DNS_DELAY_MS if the file $DNS_TRIGGER_PATH exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints,
                struct addrinfo **result) {
    if (access(getenv("DNS_TRIGGER_PATH"), F_OK) == 0)
        usleep(1000 * atoi(getenv("DNS_DELAY_MS")));
    typeof(getaddrinfo) *resolve_name = dlsym(RTLD_NEXT, "getaddrinfo");
    return resolve_name("127.0.0.1", service, hints, result);
}
