"""A small client of the managers' HTTP API, for the cluster in $HOLDFAST_CLUSTER."""

import http.client
import json
import os
import re
import ssl

FOLDER = os.path.dirname(os.environ["HOLDFAST_CLUSTER"])
ADDRESSES = re.findall(r'http = "(.*)"', open(os.environ["HOLDFAST_CLUSTER"]).read())
TLS = ssl.create_default_context(cafile=FOLDER + "/authority/ca.pem")
TLS.load_cert_chain(FOLDER + "/credentials/admin-root.pem")


class Manager:
    def __init__(self, number=1):
        self.connection = http.client.HTTPSConnection(ADDRESSES[number - 1], context=TLS, timeout=20)

    def call(self, method, path, body=None):
        self.connection.request(method, "/v1/" + path, body and json.dumps(body), {"content-type": "application/json"})
        answer = self.connection.getresponse()
        return answer.status, json.load(answer)

    def must(self, *request):
        for _ in range(10):
            status, answer = self.call(*request)
            if status != 503:
                break
        assert status == 200, (request, answer)
        return answer

    def listing(self, path, key):
        items = []
        while page := self.must("GET", path + ("?after=" + items[-1][key] if items else "")):
            items += page
        return items
