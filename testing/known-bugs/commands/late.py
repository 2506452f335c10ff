"""Gets a revision from a manager, freezes that manager, and sends it a call that names the revision."""

import http.client
import json
import os
import signal
import ssl
import sys
import time

folder, address, pid, method, path, *body = sys.argv[1:]
tls = ssl.create_default_context(cafile=folder + "/authority/ca.pem")
tls.load_cert_chain(folder + "/credentials/admin-root.pem")
manager = http.client.HTTPSConnection(address, context=tls, timeout=8)
manager.request("GET", "/v1/revision")
seen = json.load(manager.getresponse())["revision"]
os.kill(int(pid), signal.SIGSTOP)
time.sleep(0.2)
manager.request(method, "/v1/" + path, *body, headers={"holdfast-seen": seen, "content-type": "application/json"})
try:
    print("the late call was answered with", manager.getresponse().status)
except TimeoutError:
    print("no answer to %s %s, sent with holdfast-seen: %d" % (method, path, seen))
